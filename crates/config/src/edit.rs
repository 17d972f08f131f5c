//! Changing a cluster file's text in place, so that an operator's comments and order stay.

use toml::{Table, Value};
use toml_edit::{DocumentMut, Item, TableLike};

/// `text`, which is TOML, changed as little as it takes to mean `wanted`.
pub fn edit(text: &str, wanted: &Table) -> String {
    let mut document: DocumentMut = text.parse().expect("the text was read as TOML before");
    edit_table(document.as_table_mut(), wanted);
    document.to_string()
}

fn edit_table(table: &mut dyn TableLike, wanted: &Table) {
    let unwanted: Vec<_> =
        table.iter().map(|(key, _)| key.to_owned()).filter(|key| !wanted.contains_key(key)).collect();
    for key in unwanted {
        table.remove(&key);
    }
    for (key, value) in wanted {
        if !table.contains_key(key) {
            table.insert(key, item(value));
        }
        edit_item(table.get_mut(key).expect("it is there by now"), value);
    }
}

fn edit_item(old: &mut Item, wanted: &Value) {
    if let (Some(table), Value::Table(wanted)) = (old.as_table_like_mut(), wanted) {
        return edit_table(table, wanted);
    }
    let mut new = item(wanted);
    if let (Some(old), Some(new)) = (old.as_value(), new.as_value_mut()) {
        if old.clone().decorated("", "").to_string().parse::<Value>().as_ref() == Ok(wanted) {
            return;
        }
        *new.decor_mut() = old.decor().clone();
    }
    *old = new;
}

fn item(value: &Value) -> Item {
    let Value::Table(wanted) = value else {
        return Item::Value(value.to_string().parse().expect("a value is written as TOML"));
    };
    let mut table = toml_edit::Table::new();
    table.set_implicit(true);
    edit_table(&mut table, wanted);
    Item::Table(table)
}
