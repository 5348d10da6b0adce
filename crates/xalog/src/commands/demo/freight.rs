//! The demo's application: freight bookings over an inventory, a billing and a shipments node.

use std::collections::BTreeMap;

use xalog_client::operation;
use xalog_coordinator::Branch;
use xalog_proto::Operation;

pub const NODE_NAMES: [&str; 3] = ["inventory", "billing", "shipments"];
pub const INVENTORY_NODE: usize = 0;
pub const BILLING_NODE: usize = 1;
pub const SHIPMENTS_NODE: usize = 2;
pub const SAILING_COUNT: usize = 50;
pub const CUSTOMER_COUNT: usize = 200;
pub const SLOTS_PER_SAILING: i64 = 110;
const CREDIT_PER_CUSTOMER: i64 = 40_000;
const PRICE_PER_SLOT: i64 = 900;

#[derive(Clone, Copy)]
pub struct FreightBooking {
    pub number: usize,
    pub sailing: usize,
    pub customer: usize,
    pub slot_count: i64,
}

pub fn format_sailing_key(sailing: usize) -> String {
    format!("sailing/{sailing:02}/free-slots")
}

pub fn format_customer_key(customer: usize) -> String {
    format!("customer/{customer:03}/credit")
}

/// Undecided bookings share the counter, and no combination of their outcomes makes it negative.
pub fn build_decrement(key: String, amount: i64) -> Operation {
    operation::increment(key, -amount, Some(0), None)
}

/// One write of a booking.
enum Change {
    Subtract(String, i64),
    Insert(String, String),
}

impl FreightBooking {
    pub fn format_invoice_key(&self) -> String {
        format!("invoice/{:04}", self.number)
    }

    pub fn build_branches(&self) -> Vec<Branch> {
        let build_operation = |change| match change {
            Change::Subtract(key, amount) => build_decrement(key, amount),
            Change::Insert(key, value) => operation::put(key, value),
        };
        let build_branch = |(node_index, changes): (usize, Vec<Change>)| Branch {
            node_index,
            operations: changes.into_iter().map(build_operation).collect(),
        };
        self.list_changes().into_iter().enumerate().map(build_branch).collect()
    }

    /// For each node.
    fn list_changes(&self) -> [Vec<Change>; 3] {
        let Self { number, sailing, customer, slot_count } = *self;
        let price = slot_count * PRICE_PER_SLOT;
        [
            vec![Change::Subtract(format_sailing_key(sailing), slot_count)],
            vec![
                Change::Subtract(format_customer_key(customer), price),
                Change::Insert(self.format_invoice_key(), format!("customer {customer} owes {price}")),
            ],
            vec![Change::Insert(
                format!("shipment/{number:04}"),
                format!("{slot_count} slots on sailing {sailing}"),
            )],
        ]
    }
}

pub fn parse_counter(value: &[u8]) -> i64 {
    i64::from_be_bytes(value.try_into().expect("a counter has 8 bytes"))
}

/// The rows that each node must hold.
pub struct ExpectedRows(pub [BTreeMap<Vec<u8>, Vec<u8>>; 3]);

impl ExpectedRows {
    pub fn create_initial_rows() -> Self {
        let build_rows = |count, format_key: fn(usize) -> String, amount: i64| {
            (0..count).map(|index| (format_key(index).into(), amount.to_be_bytes().into())).collect()
        };
        Self([
            build_rows(SAILING_COUNT, format_sailing_key, SLOTS_PER_SAILING),
            build_rows(CUSTOMER_COUNT, format_customer_key, CREDIT_PER_CUSTOMER),
            BTreeMap::new(),
        ])
    }

    pub fn apply_booking(&mut self, booking: &FreightBooking) {
        for (rows, changes) in self.0.iter_mut().zip(booking.list_changes()) {
            for change in changes {
                match change {
                    Change::Insert(key, value) => rows.insert(key.into(), value.into()),
                    Change::Subtract(key, amount) => {
                        let stored = parse_counter(&rows[key.as_bytes()]);
                        rows.insert(key.into(), (stored - amount).to_be_bytes().into())
                    }
                };
            }
        }
    }
}
