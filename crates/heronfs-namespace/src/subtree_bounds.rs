//! Lowers the [`SubtreeBound`] that removed descendants have left on a directory.

use heronfs_proto::path::validate_path_size;

use crate::children::{Child, split_child_key};
use crate::error::Result;
use crate::keys;
use crate::records::{Node, SubtreeBound};
use crate::state::WritableState;

/// Reading this many entries costs one unit of the work budget.
pub(crate) const ENTRIES_PER_WORK_UNIT: usize = 64;

impl WritableState<'_> {
    /// Measures the bound of `node` again if it would refuse a path of `byte_count` and `depth`.
    /// It visits only directories whose own bound is too high, and none beyond the work budget.
    pub fn tighten_subtree_bound(
        &mut self,
        node: &mut Node,
        byte_count: usize,
        depth: usize,
    ) -> Result<()> {
        let bound = node.subtree;
        if bound == SubtreeBound::default()
            || validate_path_size(byte_count + bound.byte_count, depth + bound.depth).is_ok()
        {
            return Ok(());
        }
        let max_child_count = self.work_budget * ENTRIES_PER_WORK_UNIT;
        let children = self.scan(keys::children(node.entry.version), &[])?.take(max_child_count);
        let children = children.collect::<Result<Vec<_>, _>>()?;
        self.spend_work(children.len().div_ceil(ENTRIES_PER_WORK_UNIT));
        if children.len() == max_child_count {
            return Ok(());
        }
        node.subtree = SubtreeBound::default();
        for (key, child) in children {
            let name_bytes = 1 + split_child_key(&key)?.1.trim_end_matches('/').len();
            let mut child_bound = SubtreeBound::default();
            if let Child::Reference(version) = child {
                let mut child = self.get_required(&keys::node(version))?;
                self.tighten_subtree_bound(&mut child, byte_count + name_bytes, depth + 1)?;
                child_bound = child.subtree;
            }
            node.subtree = SubtreeBound {
                byte_count: node.subtree.byte_count.max(name_bytes + child_bound.byte_count),
                depth: node.subtree.depth.max(1 + child_bound.depth),
            };
        }
        Ok(self.put(keys::node(node.entry.version), node)?)
    }
}
