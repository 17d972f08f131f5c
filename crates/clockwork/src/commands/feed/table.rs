//! Changes as the columns of one Parquet file.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use client::feed::Change;
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, FixedLenByteArrayType, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use types::RequestId;

const SCHEMA: &str = "message change {
    required int64 slot;
    required int64 place;
    required int64 time (TIMESTAMP(MICROS, true));
    required int64 account (INTEGER(64, false));
    required int64 amount;
    required int64 available_change;
    required int64 posted_change;
    required int64 balance;
    required binary kind (STRING);
    required binary outcome (STRING);
    required fixed_len_byte_array(16) id (UUID);
    optional fixed_len_byte_array(16) hold (UUID);
}";

/// The schema's first columns.
const NUMBERS: [fn(&Change) -> i64; 8] = [
    |change| change.position.slot.0.cast_signed(),
    |change| change.position.place,
    |change| (change.time.0 / 1_000).cast_signed(),
    |change| change.account.0.cast_signed(),
    |change| change.amount,
    |change| change.available_change,
    |change| change.posted_change,
    |change| change.balance,
];

const GROUP_RECORDS: usize = 1 << 16;

pub struct Table {
    writer: SerializedFileWriter<File>,
    /// The row group that is being filled.
    group: Vec<Change>,
}

impl Table {
    pub fn create(path: &Path) -> Result<Self> {
        let mut properties =
            WriterProperties::builder().set_compression(Compression::SNAPPY).set_dictionary_enabled(false);
        for column in ["kind", "outcome"] {
            properties = properties.set_column_dictionary_enabled(column.into(), true);
        }
        for column in ["slot", "place", "time"] {
            properties = properties.set_column_encoding(column.into(), Encoding::DELTA_BINARY_PACKED);
        }
        let (schema, properties) = (Arc::new(parse_message_type(SCHEMA)?), Arc::new(properties.build()));
        Ok(Self {
            writer: SerializedFileWriter::new(File::create(path)?, schema, properties)?,
            group: Vec::new(),
        })
    }

    pub fn write(&mut self, changes: &[Change]) -> Result<()> {
        self.group.extend_from_slice(changes);
        if self.group.len() >= GROUP_RECORDS { self.write_group() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<File> {
        if !self.group.is_empty() {
            self.write_group()?;
        }
        self.writer.into_inner()
    }

    fn write_group(&mut self) -> Result<()> {
        let (mut group, changes) = (self.writer.next_row_group()?, &self.group);
        for number in NUMBERS {
            write_column::<Int64Type>(&mut group, changes.iter().map(number), None)?;
        }
        for name in [Change::kind_name, Change::outcome_name] {
            let names = changes.iter().map(|change| Bytes::from_static(name(change).as_bytes()).into());
            write_column::<ByteArrayType>(&mut group, names, None)?;
        }
        write_ids(&mut group, changes.iter().map(|change| change.id), None)?;
        let has_hold: Vec<i16> = changes.iter().map(|change| change.hold.is_some().into()).collect();
        write_ids(&mut group, changes.iter().filter_map(|change| change.hold), Some(&has_hold))?;
        group.close()?;
        self.group.clear();
        // One sync of a whole file would delay the log of a node that shares the disk.
        self.writer.flush()?;
        Ok(self.writer.inner().sync_data()?)
    }
}

type Group<'a> = SerializedRowGroupWriter<'a, File>;

/// Writes the schema's next column. An optional one says for each row whether it `is_present`.
fn write_column<T: DataType>(
    group: &mut Group,
    values: impl Iterator<Item = T::T>,
    is_present: Option<&[i16]>,
) -> Result<()> {
    let mut column = group.next_column()?.expect("the schema has this column");
    column.typed::<T>().write_batch(&values.collect::<Vec<_>>(), is_present, None)?;
    column.close()
}

fn write_ids(
    group: &mut Group,
    ids: impl Iterator<Item = RequestId>,
    is_present: Option<&[i16]>,
) -> Result<()> {
    const BYTES: usize = size_of::<RequestId>();
    let all: Bytes = ids.flat_map(|id| id.0.to_be_bytes()).collect();
    let each =
        (0..all.len()).step_by(BYTES).map(|start| ByteArray::from(all.slice(start..start + BYTES)).into());
    write_column::<FixedLenByteArrayType>(group, each, is_present)
}
