//! The client against scripted nodes.

mod arguments;
mod connections;
mod retries;
mod routing;
mod scripted_node;
