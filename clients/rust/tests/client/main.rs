//! The client against scripted nodes.

mod connections;
mod retries;
mod routing;
mod scripted_node;
