//! The Entity trait, the scheduler and the output gate.
