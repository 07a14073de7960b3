//! Deliberate violations of R1 to R12, S1 to S3, Q1 to Q5 and the runtime's rules, with which the simulation shows that its
//! checks can fail.
//!
//! The `mutations` feature is off by default, because these lose data. Without it `is_active` is constantly false,
//! and no mutation can be switched on. Turn it on only for tests (journal/simulation.md).

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    R1ConfirmBeforeQuorum,
    R2AcknowledgeBeforeSync,
    R2SkipMirror,
    R2SkipAcknowledgedEnd,
    R3ReuseBatchIndexes,
    R4IgnoreBootIds,
    R5RecordBeforeCatchUp,
    R5SkipJointQuorum,
    R6NeverEndLease,
    R6IgnoreEchoedRound,
    R7SealTooFewMembers,
    R7TrustRestartedMembers,
    R7TrustAnyExitRecord,
    R8TakeShortestTail,
    R8CloseAnyEnsemble,
    R9SkipLeaseWait,
    R9ExceedAnnouncedLease,
    R9ForgetAppendLease,
    R9SkipReservation,
    R10TrimBeforeRecording,
    R11AssumeFailedPutApplied,
    R11DeletePendingLayers,
    R12AdmitEverything,
    S1TrustDiskCache,
    S2ApplyPredictedTail,
    S3TrustPreparedPages,
    Q1IgnoreNonce,
    Q2AcceptUnconditionally,
    Q3ReadOneBucket,
    Q4StoreOneCopy,
    Q4TrustOneNotFound,
    Q5TrustEmptiedBucket,
    Q6IgnoreLaterBallots,
    Q6IgnoreUnconfirmedUploads,
    Q6CopyBeforeRounds,
    Q6SkipCopies,
    Q6SkipRounds,
    Q6VoteBeforeTransfer,
    Q7SkipFences,
    Q7TrustUnconfirmedResponse,
    Q7SkipFinalCopies,
    Q7PublishBeforeTransfer,
    IgnorePeerLatency,
    KeepStalledSlowHost,
    NeverCancelDrain,
    IgnoreExhaustedCores,
    GrantEveryReservation,
    MoveDuringBulkLoad,
    IgnoreBulkLoadRefusals,
    IgnoreReturnLimit,
    NeverEndReturnLimit,
    LiftOwnSiteLimit,
    CapEverySite,
    KeepLogOfCutOffSite,
    RetryFailingSite,
    IgnoreHandshakeTime,
    KeepCutOffCoordinator,
    SkipForwardedPings,
    CountDistanceAsCongestion,
    MergeEveryCommit,
    TrustLinkBlocks,
    ForgetDeletedNames,
    BuildOnDemotedLayers,
    /// This one and the following are in the entity runtime.
    R1ReleaseUnconfirmedOutputs,
    R6AnswerWithoutLease,
    X4ReportClaimedAsNotApplied,
    ForgetStartedKeys,
    ForgetDeletedKeys,
    KeepKeyStoreResults,
    LeakBacklogEntries,
    R1ReleaseGroupEarly,
    R12OverfillGroup,
    ReadPastGroup,
    R1ScanUnconfirmedCommits,
    ListPastPartition,
    ReleaseBroadcastAtOnce,
    KeepBroadcasterRunning,
    L1SkipPreservedPages,
    L1ServeUnconfirmedSnapshot,
    L1KeepPagesWithoutHistory,
    L2IgnoreMinSequence,
    L3IgnoreQuorumAge,
    L3IgnoreLaterCommits,
    L3IgnoreTransitTime,
    L4KeepUnusedReplicas,
    RaiseVersionBeforeLastUpgrade,
    SendUnconfirmedMessages,
    RepeatMessages,
    TrustUnknownSenders,
    ForgetQueuedSenders,
    RefuseFullerSenders,
    IgnoreDeliveryPause,
    ForgetArchivedMessages,
    /// Harmless by itself: the sender repeats half of its deliveries, as it would after lost responses.
    IgnoreDeliveryReports,
    ForgetNearAlarms,
    KeepDistantAlarms,
    KeepExpiredRestores,
    RestoreAlarmsLikeCalls,
    KeepRestorePriority,
    ForgetShorterKeyLifetime,
    SkipGracePeriods,
    NeverDoubleGracePeriods,
    ForgetStepGracePeriods,
    SendUnconfirmedChunks,
    RecordStartedTicks,
    IgnoreTickRecord,
    DedicateWorkerWithoutBusyTask,
    DedicateWorkerDuringBacklog,
    NeverDedicateWorker,
}

#[cfg(feature = "mutations")]
thread_local! {
    static ACTIVE_MUTATION: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

impl Mutation {
    /// Whether `PINDB_MUTATIONS`, a comma-separated list of names, activates mutations on every thread of the process, as
    /// the test of `pindb chaos` needs. A release build ignores the variable even if it has the feature.
    pub const READS_ENVIRONMENT: bool = cfg!(all(feature = "mutations", debug_assertions));
}

#[cfg(feature = "mutations")]
impl Mutation {
    /// Applies to the calling thread.
    pub fn set_active(mutation: Option<Self>) {
        ACTIVE_MUTATION.set(mutation);
    }

    pub fn is_active(self) -> bool {
        ACTIVE_MUTATION.get() == Some(self) || Self::READS_ENVIRONMENT && self.is_listed_in_environment()
    }

    fn is_listed_in_environment(self) -> bool {
        static NAMES: std::sync::LazyLock<Option<String>> =
            std::sync::LazyLock::new(|| std::env::var("PINDB_MUTATIONS").ok());
        NAMES.as_ref().is_some_and(|names| names.split(',').any(|name| name == format!("{self:?}")))
    }
}

#[cfg(not(feature = "mutations"))]
impl Mutation {
    #[inline(always)]
    pub const fn is_active(self) -> bool {
        false
    }
}
