mod bad_histories;
mod databases;
mod files;
mod porcupine;
mod stale_reads;
mod support;
