//! Calls to `Wallet`, which exists in JavaScript and, in `examples/native-entities`, in Rust.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pindb_client::{Error, Idempotency, Outcome};

use crate::client_target::{ClientSession, EntityAddress};
use crate::generator::Sample;
use crate::report::{Verification, create_wrong_answer};

pub struct Wallet {
    entity: EntityAddress,
    acknowledged_cents: AtomicU64,
    /// Every deposit that was sent and not refused.
    possible_cents: AtomicU64,
}

impl Wallet {
    pub fn new(entity: EntityAddress) -> Arc<Self> {
        Arc::new(Self { entity, acknowledged_cents: 0.into(), possible_cents: 0.into() })
    }

    fn check_balance(&self, balance_cents: u64, min_cents: u64) -> Result<Sample, Error> {
        let expected = min_cents..=self.possible_cents.load(Ordering::SeqCst);
        if expected.contains(&balance_cents) {
            return Ok(Sample::Elapsed);
        }
        let name = &self.entity.name;
        Err(create_wrong_answer(format!("the balance of {name}: expected {expected:?}, got {balance_cents}")))
    }

    pub async fn deposit_cent(self: Arc<Self>, session: Rc<ClientSession>) -> Result<Sample, Error> {
        let min_cents = self.acknowledged_cents.load(Ordering::SeqCst) + 1;
        self.possible_cents.fetch_add(1, Ordering::SeqCst);
        let result = session.call(&self.entity, "deposit", [1], Idempotency::GeneratedKey).await;
        let balance_cents = result.inspect_err(|error| {
            self.possible_cents.fetch_sub((error.outcome == Outcome::NotApplied).into(), Ordering::SeqCst);
        })?;
        self.acknowledged_cents.fetch_add(1, Ordering::SeqCst);
        self.check_balance(balance_cents, min_cents)
    }

    pub async fn read_balance(self: Arc<Self>, session: Rc<ClientSession>) -> Result<Sample, Error> {
        let min_cents = self.acknowledged_cents.load(Ordering::SeqCst);
        self.check_balance(
            session.call(&self.entity, "getBalance", [(); 0], Idempotency::ReadOnly).await?,
            min_cents,
        )
    }

    /// Fails unless the balance contains every acknowledged deposit and no refused one.
    pub async fn verify(self: Arc<Self>, session: Rc<ClientSession>) -> Result<Verification, Error> {
        let verified_write_count = self.acknowledged_cents.load(Ordering::SeqCst);
        self.read_balance(session).await?;
        Ok(Verification { entity_count: 1, verified_write_count, ..Verification::default() })
    }
}
