//! A cluster of local processes in simulated sites, with fault injection.
