//! Sorting and encoding a run.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;

use bytes::Bytes;
use client::feed::Change;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::{ColumnCloseResult, ColumnWriterImpl};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, FixedLenByteArrayType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::SortingColumn;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::columns::{ACCOUNT, COLUMNS, Column, Field, PLACE, SLOT, TIME, WALL};
use super::{GROUP_ROWS, PAGE_ROWS, checksums};

/// A busy feed needs about three cores. With a few more, a full file takes less time than the next needs to fill.
const MOST_THREADS: usize = 8;

static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let count = available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
    let threads = ThreadPoolBuilder::new().num_threads(count).thread_name(|_| "encode".into());
    threads.build().expect("a few threads can be started")
});

/// One column of one row group, encoded apart from its file.
type Chunk = (Bytes, ColumnCloseResult);

/// The file of a run. `changes` must have each account's in the order of their positions. Release 0.4 reads it unless it `has_wall`.
pub fn encode<'a>(changes: impl IntoIterator<Item = &'a Change>, has_wall: bool) -> Bytes {
    let changes: Vec<&Change> = changes.into_iter().collect();
    let file = THREADS.install(|| write_file(&changes, if has_wall { COLUMNS } else { &COLUMNS[..WALL] }));
    checksums::insert(file.expect("the columns fit the schema, and memory takes any write"))
}

fn write_file(changes: &[&Change], columns: &[Column]) -> Result<Vec<u8>> {
    // One number compares faster than a pair.
    let key = |(index, change): (usize, &&Change)| u128::from(change.account.0) << 64 | index as u128;
    let mut order: Vec<u128> = changes.par_iter().enumerate().map(key).collect();
    order.par_sort_unstable();

    let declarations: String =
        columns.iter().map(|it| it.declaration.replace(" _", &format!(" {}", it.name)) + ";").collect();
    let schema = Arc::new(parse_message_type(&format!("message change {{ {declarations} }}"))?);
    let (descriptor, properties) = (SchemaDescriptor::new(schema.clone()), Arc::new(properties()));
    let encode_group = |keys: &[u128]| {
        // The copies lie side by side, so that the columns are not each gathered from all over memory.
        let rows: Vec<Change> = keys.iter().map(|&key| changes[key as u64 as usize].clone()).collect();
        let target = |column| Target { column: descriptor.column(column), properties: properties.clone() };
        columns.iter().enumerate().map(|(index, it)| encode_field(target(index), &it.field, &rows)).collect()
    };
    let groups: Vec<Vec<Chunk>> = order.par_chunks(GROUP_ROWS).map(encode_group).collect::<Result<_>>()?;

    let mut file = SerializedFileWriter::new(Vec::new(), schema, properties)?;
    for chunks in groups {
        let mut group = file.next_row_group()?;
        chunks.into_iter().try_for_each(|(bytes, closed)| group.append_column(&bytes, closed))?;
        group.close()?;
    }
    file.into_inner()
}

fn properties() -> WriterProperties {
    let ascending =
        |column| SortingColumn { column_idx: column as i32, descending: false, nulls_first: false };
    let mut builder = WriterProperties::builder()
        .set_sorting_columns(Some([ACCOUNT, SLOT, PLACE].map(ascending).into()))
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_write_batch_size(PAGE_ROWS)
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled(COLUMNS[ACCOUNT].name.into(), EnabledStatistics::Page);
    for column in [SLOT, TIME] {
        builder =
            builder.set_column_statistics_enabled(COLUMNS[column].name.into(), EnabledStatistics::Chunk);
    }
    for column in COLUMNS {
        let name = column.name.into();
        builder = match column.field {
            Field::Number(..) | Field::Rare(..) => {
                builder.set_column_encoding(name, Encoding::DELTA_BINARY_PACKED)
            }
            Field::Code(..) | Field::Name(..) => builder.set_column_dictionary_enabled(name, true),
            Field::Text(..) | Field::Id(..) | Field::Bytes(..) => {
                builder.set_column_compression(name, Compression::SNAPPY)
            }
        };
    }
    builder.build()
}

/// Which column a chunk is for, and how that is encoded.
struct Target {
    column: ColumnDescPtr,
    properties: WriterPropertiesPtr,
}

fn encode_field(target: Target, field: &Field, changes: &[Change]) -> Result<Chunk> {
    let changes = changes.iter();
    match *field {
        Field::Number(get, _) => encode_column::<Int64Type>(target, changes.map(|change| Some(get(change)))),
        Field::Rare(get, _) => encode_column::<Int64Type>(
            target,
            changes.map(|change| Some(get(change).cast_signed()).filter(|&it| it != 0)),
        ),
        Field::Name(get, _) => {
            let name = |change| Some(Bytes::from_static(get(change).as_bytes()).into());
            encode_column::<ByteArrayType>(target, changes.map(name))
        }
        Field::Code(get, _) => {
            encode_column::<Int32Type>(target, changes.map(|change| get(change).map(i32::from)))
        }
        Field::Text(get, _) => encode_column::<ByteArrayType>(
            target,
            in_one_buffer(changes, |it, out| out.extend(get(it).as_bytes())),
        ),
        Field::Bytes(append, _) => encode_column::<ByteArrayType>(target, in_one_buffer(changes, append)),
        Field::Id(get, _) => {
            let ids = in_one_buffer(changes, |it, out| _ = get(it).map(|id| out.extend(id.0.to_be_bytes())));
            encode_column::<FixedLenByteArrayType>(target, ids.map(|id| id.map(Into::into)))
        }
    }
}

/// Slices of one buffer spare each value an allocation. An empty value becomes a null.
fn in_one_buffer<'a>(
    changes: impl Iterator<Item = &'a Change>,
    append: impl Fn(&Change, &mut Vec<u8>),
) -> impl ExactSizeIterator<Item = Option<ByteArray>> {
    let (mut buffer, mut lengths) = (Vec::new(), Vec::new());
    for change in changes {
        let start = buffer.len();
        append(change, &mut buffer);
        lengths.push(buffer.len() - start);
    }
    let mut buffer = Bytes::from(buffer);
    lengths.into_iter().map(move |length| (length > 0).then(|| buffer.split_to(length).into()))
}

/// It goes a page at a time, so that the values stay in the cache.
fn encode_column<T: DataType>(
    Target { column, properties }: Target,
    mut rows: impl ExactSizeIterator<Item = Option<T::T>>,
) -> Result<Chunk> {
    let (is_optional, mut bytes) = (column.max_def_level() > 0, TrackedWrite::new(Vec::new()));
    let mut writer =
        ColumnWriterImpl::<T>::new(column, properties, Box::new(SerializedPageWriter::new(&mut bytes)));
    let (mut values, mut is_present) = (Vec::with_capacity(PAGE_ROWS), Vec::with_capacity(PAGE_ROWS));
    while rows.len() > 0 {
        values.clear();
        is_present.clear();
        for value in rows.by_ref().take(PAGE_ROWS) {
            is_present.push(value.is_some().into());
            values.extend(value);
        }
        writer.write_batch(&values, is_optional.then_some(&is_present[..]), None)?;
    }
    let closed = writer.close()?;
    Ok((bytes.into_inner()?.into(), closed))
}
