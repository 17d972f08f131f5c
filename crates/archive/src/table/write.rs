//! Sorting and encoding a run.

use std::sync::Arc;

use bytes::Bytes;
use client::feed::Change;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::{
    ColumnCloseResult, ColumnWriter, get_column_writer, get_typed_column_writer_mut,
};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, FixedLenByteArrayType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::SortingColumn;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use types::cache::{Address, prefetch};

use super::columns::{ACCOUNT, COLUMNS, Column, Field, PLACE, Row, SLOT, TIME, WALL};
use super::{GROUP_ROWS, PAGE_ROWS, checksums};

/// So many encode a file in about the time that one thread takes for its index. More would work in bursts, which delay a node on the same
/// machine. An archiver that is behind gets more cores by writing several files at once.
const THREADS_OF_A_FILE: usize = 2;

/// One column of one row group, encoded apart from its file.
type Chunk = (Bytes, ColumnCloseResult);

/// The file of a run. `changes` must have each account's in the order of their positions. Release 0.4 reads it unless it `has_wall`.
pub fn encode<'a>(changes: impl IntoIterator<Item = &'a Change>, has_wall: bool) -> Bytes {
    let changes: Vec<&Change> = changes.into_iter().collect();
    let threads = ThreadPoolBuilder::new().num_threads(THREADS_OF_A_FILE).thread_name(|_| "encode".into());
    let threads = threads.build().expect("a few threads can be started");
    let file = threads.install(|| write_file(&changes, if has_wall { COLUMNS } else { &COLUMNS[..WALL] }));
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
        let rows = Vec::from_iter(keys.iter().map(|&key| changes[key as u64 as usize]));
        encode_group(&rows, columns, &descriptor, &properties)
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
            Field::Number(..) | Field::Rare(..) | Field::Account(_) => {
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

/// The `changes` lie all over memory. So it fetches a page of them at a time, and encodes all its columns while that is in the cache.
fn encode_group(
    changes: &[&Change],
    columns: &[Column],
    descriptor: &SchemaDescriptor,
    properties: &WriterPropertiesPtr,
) -> Result<Vec<Chunk>> {
    let mut sinks = Vec::from_iter(columns.iter().map(|_| TrackedWrite::new(Vec::new())));
    let mut writers = Vec::from_iter(sinks.iter_mut().enumerate().map(|(index, sink)| {
        let pages = Box::new(SerializedPageWriter::new(sink));
        get_column_writer(descriptor.column(index), properties.clone(), pages)
    }));
    for page in changes.chunks(PAGE_ROWS) {
        page.iter().for_each(|&change| prefetch(change));
        page.iter().for_each(|change| Address::of(change.annotations.as_bytes()).prefetch());
        let rows = Vec::from_iter(page.iter().map(|change| Row::new(change)));
        for (writer, column) in writers.iter_mut().zip(columns) {
            encode_field(writer, &column.field, &rows)?;
        }
    }
    let closed: Vec<_> = writers.into_iter().map(ColumnWriter::close).collect::<Result<_>>()?;
    sinks.into_iter().zip(closed).map(|(sink, closed)| Ok((sink.into_inner()?.into(), closed))).collect()
}

fn encode_field(writer: &mut ColumnWriter, field: &Field, rows: &[Row]) -> Result<()> {
    let rows = rows.iter();
    match *field {
        Field::Number(get, _) => encode_page::<Int64Type>(writer, rows.map(|row| Some(get(row)))),
        Field::Rare(get, _) => encode_page::<Int64Type>(
            writer,
            rows.map(|row| Some(get(row).cast_signed()).filter(|&it| it != 0)),
        ),
        Field::Account(get) => {
            encode_page::<Int64Type>(writer, rows.map(|row| get(row).map(|it| it.0.cast_signed())))
        }
        Field::Name(get, _) => {
            let name = |row| Some(Bytes::from_static(get(row).as_bytes()).into());
            encode_page::<ByteArrayType>(writer, rows.map(name))
        }
        Field::Code(get, _) => encode_page::<Int32Type>(writer, rows.map(|row| get(row).map(i32::from))),
        Field::Text(get, _) => encode_page::<ByteArrayType>(
            writer,
            in_one_buffer(rows, |it, out| out.extend(get(it).as_bytes())),
        ),
        Field::Bytes(append, _) => encode_page::<ByteArrayType>(writer, in_one_buffer(rows, append)),
        Field::Id(get, _) => {
            let ids = in_one_buffer(rows, |it, out| _ = get(it).map(|id| out.extend(id.0.to_be_bytes())));
            encode_page::<FixedLenByteArrayType>(writer, ids.map(|id| id.map(Into::into)))
        }
    }
}

/// Slices of one buffer spare each value an allocation. An empty value becomes a null.
fn in_one_buffer<'a>(
    rows: impl ExactSizeIterator<Item = &'a Row<'a>>,
    append: impl Fn(&Row, &mut Vec<u8>),
) -> impl ExactSizeIterator<Item = Option<ByteArray>> {
    let (mut buffer, mut lengths) = (Vec::new(), Vec::with_capacity(rows.len()));
    for row in rows {
        let start = buffer.len();
        append(row, &mut buffer);
        lengths.push(buffer.len() - start);
    }
    let mut buffer = Bytes::from(buffer);
    lengths.into_iter().map(move |length| (length > 0).then(|| buffer.split_to(length).into()))
}

fn encode_page<T: DataType>(
    writer: &mut ColumnWriter,
    page: impl ExactSizeIterator<Item = Option<T::T>>,
) -> Result<()> {
    let writer = get_typed_column_writer_mut::<T>(writer);
    let (mut values, mut is_present) = (Vec::with_capacity(page.len()), vec![0; page.len()]);
    for (value, level) in page.zip(&mut is_present) {
        if let Some(value) = value {
            values.push(value);
            *level = 1;
        }
    }
    let is_optional = writer.get_descriptor().max_def_level() > 0;
    writer.write_batch(&values, is_optional.then_some(&is_present[..]), None).map(drop)
}
