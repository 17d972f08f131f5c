//! An array that only grows, up to a fixed capacity. Some tables size their cells and their refusals by that capacity.

use std::ops::{Deref, Range};

pub struct Array<T> {
    cells: Vec<T>,
    capacity: usize,
}

impl<T> Array<T> {
    pub fn new(capacity: usize) -> Self {
        Self { cells: Vec::new(), capacity }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Makes it at least `length` cells long.
    pub fn grow_to(&mut self, length: usize)
    where
        T: Clone + Default,
    {
        assert!(length <= self.capacity, "the budget is checked before an array grows");
        self.cells.resize(length.max(self.cells.len()), T::default());
    }

    pub fn push(&mut self, cell: T) {
        assert!(self.cells.len() < self.capacity, "the budget is checked before an array grows");
        self.cells.push(cell);
    }

    pub fn edit(&mut self, place: usize) -> &mut T {
        &mut self.cells[place]
    }

    pub fn edit_span(&mut self, span: Range<usize>) -> &mut [T] {
        &mut self.cells[span]
    }

    pub fn edit_spans<const N: usize>(&mut self, spans: [Range<usize>; N]) -> [&mut [T]; N] {
        self.cells.get_disjoint_mut(spans).expect("the spans are apart, and within the array")
    }
}

impl<T> Deref for Array<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.cells
    }
}
