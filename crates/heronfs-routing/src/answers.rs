//! The limits on one peer's reply to a lookup, and the merge of several. Any of those peers may lie.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use heronfs_proto::control::{Answer, Holder, Location, Subject};
use heronfs_proto::{Contact, PeerId};

/// No peer lists more contacts for the next step, or more members of a swarm.
const MAX_NEAREST_COUNT: usize = 8;
const MAX_MEMBER_COUNT: usize = 20;
/// The further holders or voters of an answer are ignored.
const MAX_ANSWER_LENGTH: usize = 64;

/// Removes from `location` the repeated peers, and the contacts that would displace true ones.
pub(crate) fn limit_location(subject: Subject, location: &mut Location) {
    location.nearest.truncate(MAX_NEAREST_COUNT);
    let max_length = match subject {
        Subject::Holders(_) | Subject::Voters(_) => MAX_ANSWER_LENGTH,
        _ => MAX_MEMBER_COUNT,
    };
    let mut peer_ids = BTreeSet::new();
    let mut is_kept = |it: &Contact| peer_ids.len() < max_length && peer_ids.insert(it.peer_id);
    match &mut location.answer {
        Some(Answer::Peers(peers)) => peers.retain(is_kept),
        Some(Answer::Holders(holders)) => holders.retain(|holder| is_kept(&holder.contact)),
        None => {}
    }
}

/// Returns the union of `answers`, each of which has its responder, with one entry for each peer.
///
/// The contacts that the most answers name come first, and otherwise those that arrived first. A
/// holder's report of its own bitmap replaces those of others, which are united.
pub(crate) fn merge_answers(
    mut answers: Vec<(PeerId, Answer)>,
    subject: Subject,
) -> Option<Answer> {
    if answers.len() <= 1 {
        return answers.pop().map(|(_, answer)| answer);
    }
    let describe_peer = |contact| Holder { contact, zone: String::new(), held: 0 };
    let mut reports = Vec::<(Holder, bool, usize)>::new();
    for (responder_id, answer) in answers {
        let holders = match answer {
            Answer::Peers(peers) => peers.into_iter().map(describe_peer).collect(),
            Answer::Holders(holders) => holders,
        };
        for holder in holders {
            let is_own = holder.contact.peer_id == responder_id;
            let Some((known, has_own, count)) =
                reports.iter_mut().find(|it| it.0.contact == holder.contact)
            else {
                reports.push((holder, is_own, 1));
                continue;
            };
            *count += 1;
            if is_own {
                (*known, *has_own) = (holder, true);
            } else if !*has_own {
                known.held |= holder.held;
            }
        }
    }
    let own_ids =
        BTreeSet::from_iter(reports.iter().filter(|it| it.1).map(|it| it.0.contact.peer_id));
    reports.retain(|(holder, has_own, _)| *has_own || !own_ids.contains(&holder.contact.peer_id));
    reports.sort_by_key(|&(.., count)| Reverse(count));
    let mut peer_ids = BTreeSet::new();
    let holders =
        reports.into_iter().map(|it| it.0).filter(|it| peer_ids.insert(it.contact.peer_id));
    Some(match subject {
        Subject::Holders(_) => Answer::Holders(holders.collect()),
        _ => Answer::Peers(holders.map(|holder| holder.contact).collect()),
    })
}
