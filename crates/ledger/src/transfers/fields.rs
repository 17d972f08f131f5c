//! How a checkpoint writes the keys and values of the tables of transfers.

use types::{
    AccountId, BucketId, Buckets, Currency, Epoch, Malformed, Outcome, Reader, RequestId, Slot, Transfer,
};

use super::Loss;
use super::rows::Field;

impl Field for () {
    fn put(&self, _: &mut Vec<u8>) {}

    fn take(_: &mut Reader) -> Result<Self, Malformed> {
        Ok(())
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok((A::take(reader)?, B::take(reader)?))
    }
}

impl Field for u64 {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.to_le_bytes());
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        reader.u64()
    }
}

impl Field for Loss {
    fn put(&self, out: &mut Vec<u8>) {
        (self.epoch.0, (self.slot, self.millis)).put(out);
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Field::take(reader).map(|(epoch, (slot, millis))| Self { epoch: Epoch(epoch), slot, millis })
    }
}

impl Field for Slot {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.0.to_le_bytes());
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Some(Self(reader.u64()?))
            .filter(|&it| it < Self::NEVER)
            .ok_or(Malformed("a transfer has an impossible slot"))
    }
}

impl Field for BucketId {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.0.to_le_bytes());
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        let bucket = Self(reader.u16()?);
        (usize::from(bucket.0) <= Self::COUNT).then_some(bucket).ok_or(Malformed("there is no such bucket"))
    }
}

impl Field for Buckets {
    fn put(&self, out: &mut Vec<u8>) {
        (self.first, self.end).put(out);
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Field::take(reader).map(|(first, end)| Self { first, end })
    }
}

impl Field for Transfer {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(
            [self.debited.0, self.payer.0, self.payee.0, self.amount].map(u64::to_le_bytes).as_flattened(),
        );
        out.extend(self.id.0.to_le_bytes());
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            debited: Slot::take(reader)?,
            payer: AccountId(reader.u64()?),
            payee: AccountId(reader.u64()?),
            amount: reader.u64()?,
            id: RequestId(reader.u128()?),
        })
    }
}

impl Field for Option<Currency> {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.map_or(0, Currency::code).to_le_bytes());
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        reader.u16().map(Currency::new)
    }
}

impl Field for Outcome {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.0);
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        <Option<Self> as Field>::take(reader)?.ok_or(Malformed("a receipt has no verdict"))
    }
}

impl Field for Option<Outcome> {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.map_or(0, |verdict| verdict.0));
    }

    fn take(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Some(Outcome(reader.u8()?)).filter(|it| it.is_verdict()))
    }
}
