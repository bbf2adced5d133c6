//! The globs of `--exclude` and `--last`.

use std::str::FromStr;
use std::sync::Arc;

use globset::{GlobBuilder, GlobMatcher};

use super::EntryKey;

/// A glob as in `.gitignore`: it matches a name at any depth, or a path from the root if it has a `/`
/// before its end. With a final `/` it matches only directories.
#[derive(Clone, Debug)]
pub struct Pattern {
    matcher: GlobMatcher,
    /// Whether it matches only directories.
    pub requires_directory: bool,
}

impl FromStr for Pattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let path = text.trim_end_matches('/');
        let glob = match path.strip_prefix("./").unwrap_or(path).trim_start_matches('/') {
            "" => anyhow::bail!("the pattern has no name"),
            glob if path.contains('/') => glob.to_owned(),
            glob => format!("**/{glob}"),
        };
        let glob = GlobBuilder::new(&glob).literal_separator(true).build();
        let matcher = glob.map_err(|error| anyhow::anyhow!("{}", error.kind()))?.compile_matcher();
        Ok(Self { matcher, requires_directory: text.ends_with('/') })
    }
}

/// The patterns of one option.
#[derive(Clone, Default)]
pub struct PatternSet(Arc<[Pattern]>);

impl From<Vec<Pattern>> for PatternSet {
    fn from(patterns: Vec<Pattern>) -> Self {
        Self(patterns.into())
    }
}

impl PatternSet {
    /// Returns whether it has no pattern.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the index of the first pattern that matches `key`.
    pub fn find_match(&self, key: &EntryKey) -> Option<usize> {
        self.0.iter().position(|Pattern { matcher, requires_directory }| {
            (key.is_directory() || !requires_directory) && matcher.is_match(key.as_path())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_names_anchored_paths_and_directories() {
        let cases: [(&str, &[&str], &[&str]); 7] = [
            ("*.tmp", &["a.tmp", "b/.c.tmp", "d.tmp/", "e\n/f\n.tmp"], &["a.tmp2", "a.TMP"]),
            ("/log", &["log", "log/"], &["a/log"]),
            ("./log", &["log"], &["a/log"]),
            ("cache/", &["cache/", "a/cache/"], &["cache"]),
            ("raw/*.tif", &["raw/a.tif"], &["raw/b/a.tif", "c/raw/a.tif"]),
            ("raw/**/*.{a,b}", &["raw/x.a", "raw/y/z/x.b"], &["raw/x.c"]),
            (r"\[é\]", &["[é]"], &["é"]),
        ];
        for (text, matching_keys, other_keys) in cases {
            let patterns = PatternSet::from(vec![text.parse().unwrap()]);
            let is_match = |key: &&str| patterns.find_match(&EntryKey((*key).into())).is_some();
            assert!(matching_keys.iter().all(is_match), "{text}");
            assert!(!other_keys.iter().any(is_match), "{text}");
        }
        assert!(["", "/", "[a"].iter().all(|text| text.parse::<Pattern>().is_err()));
    }
}
