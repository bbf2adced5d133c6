//! The globs of `--exclude` and `--last`.

use std::str::{Chars, FromStr};
use std::sync::Arc;

use anyhow::{Context as _, bail, ensure};
use regex::{Regex, escape};

use super::EntryKey;

/// The bound on the globs that the braces of one pattern stand for.
const MAX_ALTERNATIVE_COUNT: usize = 1024;

/// A glob as in `.gitignore`: it matches a name at any depth, or a path from the root if it has a `/`
/// before its end. With a final `/` it matches only directories. It matches characters, and its braces
/// are expanded first, as in a shell.
#[derive(Clone, Debug)]
pub struct Pattern {
    file_expression: Regex,
    directory_expression: Regex,
    /// Whether an alternative matches only directories.
    pub requires_directory: bool,
}

#[derive(Clone, PartialEq)]
enum Token {
    Literal(char),
    Star,
    /// The regular expression for one character.
    Class(String),
}

/// Returns the character after a backslash, or else `character`.
fn unescape(character: char, rest: &mut Chars) -> anyhow::Result<char> {
    if character == '\\' { rest.next().context("it ends with \\") } else { Ok(character) }
}

/// Parses what follows a `[`.
fn parse_class(rest: &mut Chars) -> anyhow::Result<Token> {
    let is_negated = rest.as_str().starts_with(['!', '^']) && rest.next().is_some();
    let mut ranges = String::new();
    loop {
        let first = match rest.next().context("unclosed character class; missing ']'")? {
            ']' if !ranges.is_empty() => break,
            '[' if rest.as_str().starts_with(':') => {
                bail!("[:name:] is not supported; use a range")
            }
            character => unescape(character, rest)?,
        };
        let mut last = first;
        if let ['-', end] = rest.clone().take(2).collect::<Vec<_>>()[..]
            && end != ']'
        {
            rest.nth(1);
            last = unescape(end, rest)?;
        }
        ensure!(first <= last, "the range {first}-{last} is empty");
        ranges += &format!("\\x{{{:x}}}-\\x{{{:x}}}", u32::from(first), u32::from(last));
    }
    Ok(Token::Class(format!("[[{}{ranges}]&&[^/]]", if is_negated { "^" } else { "" })))
}

/// Parses up to the end, or within braces up to a `,` or `}`, which it also returns. The result has a
/// glob for each choice of alternatives.
fn parse_globs(rest: &mut Chars, depth: usize) -> anyhow::Result<(Vec<Vec<Token>>, Option<char>)> {
    ensure!(depth < 32, "its braces are nested too deeply");
    let mut globs = vec![Vec::new()];
    loop {
        let suffixes = match rest.next() {
            None if depth > 0 => bail!("unclosed alternatives; missing '}}'"),
            None => return Ok((globs, None)),
            end @ Some(',' | '}') if depth > 0 => return Ok((globs, end)),
            Some('}') => bail!("'}}' has no '{{'; write \\}} for that character"),
            Some('{') => {
                let (mut alternatives, mut end) = parse_globs(rest, depth + 1)?;
                ensure!(end == Some(','), "its braces have no comma; write \\{{ and \\}} for them");
                while end == Some(',') && alternatives.len() <= MAX_ALTERNATIVE_COUNT {
                    let (others, other_end) = parse_globs(rest, depth + 1)?;
                    alternatives.extend(others);
                    end = other_end;
                }
                alternatives
            }
            Some('[') => vec![vec![parse_class(rest)?]],
            Some('?') => vec![vec![Token::Class("[^/]".into())]],
            Some('*') => vec![vec![Token::Star]],
            Some(character) => vec![vec![Token::Literal(unescape(character, rest)?)]],
        };
        ensure!(
            globs.len() * suffixes.len() <= MAX_ALTERNATIVE_COUNT,
            "it has over {MAX_ALTERNATIVE_COUNT} alternatives"
        );
        let join =
            |glob: &Vec<Token>| Vec::from_iter(suffixes.iter().map(|it| [&glob[..], it].concat()));
        globs = globs.iter().flat_map(join).collect();
    }
}

/// Returns the regular expression for a glob without braces.
fn translate_glob(glob: &[Token]) -> anyhow::Result<String> {
    const DOT: Token = Token::Literal('.');
    let mut names = Vec::from_iter(glob.split(|token| *token == Token::Literal('/')));
    while names.pop_if(|name| name.is_empty()).is_some() {}
    let mut expression = String::from(if names.len() > 1 { "" } else { "(?:.*/)?" });
    names.retain(|name| !name.is_empty() && **name != [DOT]);
    ensure!(!names.is_empty(), "the pattern has no name");
    ensure!(!names.contains(&&[DOT, DOT][..]), "no path in the tree has the name '..'");
    for (index, name) in names.iter().enumerate() {
        let is_last = index + 1 == names.len();
        if **name == [Token::Star, Token::Star] {
            expression += if is_last { ".+" } else { "(?:.*/)?" };
            continue;
        }
        for tokens in name.chunk_by(|left, right| [left, right] == [&Token::Star; 2]) {
            expression += &match tokens {
                [Token::Literal(character)] => escape(&character.to_string()),
                [Token::Class(class)] => class.clone(),
                [Token::Star] => "[^/]*".into(),
                _ => ".*".into(),
            };
        }
        expression += if is_last { "" } else { "/" };
    }
    Ok(expression)
}

impl FromStr for Pattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        ensure!(
            !text.starts_with('!'),
            "a pattern cannot be negated; write \\! for that character"
        );
        let (globs, _) = parse_globs(&mut text.chars(), 0)?;
        let is_directory_glob = |glob: &[Token]| glob.last() == Some(&Token::Literal('/'));
        let compile_globs = |is_directory: bool| {
            let globs = globs.iter().filter(|it| is_directory || !is_directory_glob(it));
            let expressions: Vec<_> =
                globs.map(|it| translate_glob(it)).collect::<Result<_, _>>()?;
            anyhow::Ok(Regex::new(&format!("(?s)^(?:{})$", expressions.join("|")))?)
        };
        Ok(Self {
            file_expression: compile_globs(false)?,
            directory_expression: compile_globs(true)?,
            requires_directory: globs.iter().any(|it| is_directory_glob(it)),
        })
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
        // A byte of another encoding counts as one character.
        let path = key.as_path().to_string_lossy();
        self.0.iter().position(|pattern| match key.is_directory() {
            true => pattern.directory_expression.is_match(&path),
            false => pattern.file_expression.is_match(&path),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_names_anchored_paths_and_directories() {
        let cases: [(&str, &[&str], &[&str]); 16] = [
            ("*.tmp", &["a.tmp", "b/.c.tmp", "d.tmp/", "e\n/f\n.tmp"], &["a.tmp2", "a.TMP"]),
            ("/log", &["log", "log/"], &["a/log"]),
            ("./log", &["log"], &["a/log"]),
            ("cache/", &["cache/", "a/cache/"], &["cache"]),
            ("raw/*.tif", &["raw/a.tif"], &["raw/b/a.tif", "c/raw/a.tif"]),
            ("raw/**/*.{a,b}", &["raw/x.a", "raw/y/z/x.b"], &["raw/x.c"]),
            (r"\[é\]", &["[é]"], &["é"]),
            ("M?ller", &["Müller", "Muller"], &["Mller", "M/ller"]),
            ("??.txt", &["写真.txt"], &["é.txt"]),
            ("[ÜUα-ω]b", &["Üb", "Ub", "µ/λb"], &["äb"]),
            ("a[!]ü-]c", &["aéc"], &["aüc", "a]c", "a-c", "a/c"]),
            ("fits/**.csv", &["fits/b.csv", "fits/a/b.csv"], &["b.csv"]),
            ("fits/**", &["fits/a", "fits/a/b/"], &["fits/"]),
            ("*.bak{,2}", &["x.bak", "x.bak2"], &["x.bak3"]),
            ("{cache/,a/b,{c,d}}", &["x/cache/", "a/b", "x/d"], &["cache", "x/a/b"]),
            ("a//./b+", &["a/b+"], &["a/bb"]),
        ];
        for (text, matching_keys, other_keys) in cases {
            let patterns = PatternSet::from(vec![text.parse().unwrap()]);
            let is_match = |key: &&str| patterns.find_match(&EntryKey((*key).into())).is_some();
            assert!(matching_keys.iter().all(is_match), "{text}");
            assert!(!other_keys.iter().any(is_match), "{text}");
        }
        let large = "{a,b}".repeat(11);
        for text in [
            "",
            "/",
            "[a",
            "[z-a]",
            "[[:digit:]]",
            "{a,b",
            "a}",
            "{1..3}",
            "!a",
            "../a",
            r"a\",
            &large,
        ] {
            assert!(text.parse::<Pattern>().is_err(), "{text}");
        }
    }
}
