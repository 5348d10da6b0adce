//! The errors that requests get.

use xalog_proto::{BranchState, Error, ErrorCode, FailedCondition, OverloadLimit};

#[derive(Clone)]
pub struct RequestError {
    pub error: Box<Error>,
    /// The error reports state, so it may be sent only once the log is durable up to its present end.
    pub reveals_state: bool,
}

impl RequestError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        use ErrorCode::{
            DataCorrupted, InvalidArgument, LockConflict, Overloaded, StaleStore, StorageFull, Unavailable,
        };
        let retryable = matches!(code, LockConflict | Overloaded | StorageFull | Unavailable);
        Self {
            error: Box::new(Error {
                code: code.into(),
                message: message.into(),
                retryable,
                ..Error::default()
            }),
            reveals_state: !retryable && !matches!(code, InvalidArgument | StaleStore | DataCorrupted),
        }
    }

    pub fn from_limit(limit: OverloadLimit, message: String) -> Self {
        let mut refusal = Self::new(ErrorCode::Overloaded, message);
        refusal.error.set_limit(limit);
        refusal
    }

    pub fn from_invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    /// `field_index` is an index in `Update.fields` or `Get.ranges`.
    pub fn from_failed_condition(user_key: &[u8], field_index: Option<usize>, message: String) -> Self {
        let mut refusal = Self::new(ErrorCode::ConditionFailed, message);
        let field_index = field_index.map(|index| index as u32);
        refusal.error.failed_condition =
            Some(Box::new(FailedCondition { key: user_key.into(), field_index }));
        refusal
    }

    /// Refuses a `value` above the limit named `name`.
    pub fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), Self> {
        if value > limit {
            return Err(Self::from_invalid_argument(format!(
                "{name} is {value}, which exceeds the limit of {limit}"
            )));
        }
        Ok(())
    }

    pub fn with_state(mut self, state: BranchState) -> Self {
        self.error.state = state.into();
        self.reveals_state = true;
        self
    }

    pub fn with_operation_index(mut self, index: usize) -> Self {
        self.error.operation_index = Some(index as u32);
        self
    }
}
