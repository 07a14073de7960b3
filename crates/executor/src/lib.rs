//! Threads, tasks, timers, and the injected clock and randomness.

mod background_runtime;
mod cpu_meter;
mod environment;
mod runtime_thread;
mod seeded_environment;
mod task_scope;
mod time_slice;
mod timer;

pub use cpu_meter::CpuMeter;
pub use environment::{Environment, SystemEnvironment};
pub use runtime_thread::{start_runtime_thread, start_runtime_thread_with};
pub use seeded_environment::SeededEnvironment;
pub use task_scope::TaskScope;
pub use time_slice::lengthen_time_slice;
pub use timer::{Timer, arm_timer};
