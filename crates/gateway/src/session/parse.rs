//! Parses a client's text into calls, and charges their memory to its role and to the gateway.

use std::sync::Arc;

use deltaflow_codec::decode::QUICK_TEXT_BYTES;
use deltaflow_model::{Field, Result, Type, Value};
use deltaflow_sql::{Parsed, Settings};

use super::call::{CallRoom, StatementCall};
use super::state::SqlSession;
use crate::offload::offload_if;
use crate::statement_memory::{columns_bytes, estimate_bytes};

/// About how many bytes of syntax tree one byte of a script becomes, if the script is dense with tokens.
const SYNTAX_BYTES_A_BYTE: usize = 128;

/// The memory that a call is charged for besides its syntax tree and its parameters.
const CALL_BYTES: usize = 2 << 10;
/// A script of up to this length runs even at its role's limit, if it only acts on the session. That lets it roll back.
const CLEANUP_SCRIPT_BYTES: usize = 512;

impl SqlSession {
    /// Splits a script into its statements, none of which may have parameters.
    pub(crate) async fn parse(&self, script: String) -> Result<Vec<StatementCall>> {
        let for_role = script.len() * SYNTAX_BYTES_A_BYTE;
        let (for_gateway, script) =
            offload_if(script.len() > QUICK_TEXT_BYTES, || (estimate_bytes(&script), script)).await;
        let (of_role, refusal) = match self.gateway.keep(&self.caller, CALL_BYTES + for_role) {
            Err(refusal) if script.len() <= CLEANUP_SCRIPT_BYTES => (None, Some(refusal)),
            charge => (charge?, None),
        };
        let of_gateway = self.gateway.wait_for_statement_room(&self.caller, CALL_BYTES + for_gateway).await?;
        let mut room = vec![Arc::new((of_role, of_gateway))];
        let gateway = self.gateway.clone();
        let caller = self.caller.clone();
        let parse = move || {
            // The text suffices for ordinary statements, but only the tokens show which lists have large items.
            let reserve = |bytes: usize| {
                if bytes > for_gateway {
                    room.push(Arc::new((None, gateway.charge_statement(&caller, bytes - for_gateway)?)));
                }
                Ok(())
            };
            deltaflow_sql::parse_within(&script, reserve).map(|statements| (statements, room))
        };
        let (statements, room) = self.gateway.interpret(&self.caller, parse).await?;
        if let Some(refusal) = refusal.clone().filter(|_| !statements.iter().all(Parsed::controls_session)) {
            return Err(refusal);
        }
        let call = |parsed| StatementCall {
            parsed: Arc::new(parsed),
            parameters: Vec::new(),
            described: None,
            plan_cache: None,
            settings: Settings::default(),
            room: room.clone(),
            refusal: refusal.clone(),
            issued: None,
        };
        Ok(statements.into_iter().map(call).collect())
    }

    /// Gives a call its parameters, and charges their memory to the caller's role.
    pub(crate) fn with_parameters(
        &self,
        mut call: StatementCall,
        parameters: Vec<(Value, Type)>,
    ) -> Result<StatementCall> {
        let bytes = |(value, _): &(Value, Type)| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 };
        let bytes = size_of_val(&*parameters) + parameters.iter().map(bytes).sum::<usize>();
        match self.room_for(bytes) {
            Err(refusal) if parameters.is_empty() && call.parsed.controls_session() => call.refusal = Some(refusal),
            room => call.room.push(room?),
        }
        Ok(StatementCall { parameters, ..call })
    }

    /// Charges a call for the description of its result, which `*` can make far longer than its text.
    pub(crate) fn with_columns(&self, mut call: StatementCall, columns: &[Field]) -> Result<StatementCall> {
        let bytes = columns_bytes(columns);
        if bytes > CALL_BYTES {
            call.room.push(self.room_for(bytes)?);
        }
        Ok(call)
    }

    fn room_for(&self, bytes: usize) -> Result<CallRoom> {
        let of_role = self.gateway.keep(&self.caller, CALL_BYTES + bytes)?;
        let of_gateway = self.gateway.charge_statement(&self.caller, CALL_BYTES + bytes)?;
        Ok(Arc::new((of_role, of_gateway)))
    }
}
