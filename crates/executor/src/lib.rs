//! Event loops, the scheduler, tasks, timers, and the injected clock and randomness.

mod background_runtime;
mod blocking_pool;
mod cached_reader;
mod combined_wakeups;
mod cpu_meter;
mod descriptor_budget;
mod disk_timeout;
mod environment;
mod io_backlog;
mod name_resolver;
mod pause_meter;
mod runtime_thread;
mod scheduler;
mod seeded_environment;
mod task_scope;
mod test_clock;
mod time_slice;
mod timer;

pub use cached_reader::CachedReader;
pub use combined_wakeups::{combine_wakeups, permit_combined_wakeups};
pub use cpu_meter::{CapacityMeter, CpuMeter, count_cores};
pub use descriptor_budget::{DESCRIPTOR_BUDGET, DescriptorBudget};
pub use disk_timeout::DiskTimeout;
pub use environment::{Environment, SystemEnvironment};
pub use io_backlog::report_io_backlog;
pub use name_resolver::{APPLICATION_RESOLVER, CLUSTER_RESOLVER, NameResolver};
pub use scheduler::{
    Group, SLICE_DURATION, Scheduler, SchedulerConfig, SliceProgress, Task, get_slice_duration, get_slice_id,
    is_in_slice, is_slice_long, release_processor, set_slice_handler, yield_if_long,
};
pub use seeded_environment::SeededEnvironment;
pub use task_scope::{TaskGate, TaskScope};
pub use test_clock::{ApplicationSleep, DueWork, TestClock, TrackedTask};
pub use time_slice::lengthen_time_slice;
pub use timer::{Timer, arm_timer};
