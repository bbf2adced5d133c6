# The dashboard showed three kinds of old figures as current

- **Found by:** a model that tested the dashboard in Chromium.

| symptom | cause | fix | test |
|---|---|---|---|
| After its own pause, old answers had the present time. | A survey had the time of its end. | One during which the process stalls for 1 s has the time of that stall. | `test_paused_dashboard_does_not_date_old_answers_to_the_present` |
| A wiped peer also had an offline row. | Rows are kept by peer ID for 24 hours. | A row goes once another peer answers at its address. | `test_wiped_peer_has_one_dashboard_row` |
| It had checked 1,078 of 20,000 files, and did not say so. | Writes start a check only after 10 check durations. | The headline counts the newer files. | `test_dashboard_marks_a_lagging_file_count_as_outdated` |

- **Considered:** Dating each survey by its start would make a large ring gray all the time, as would a gray headline for new files. Those had
  3 copies at their commit, and any loss since then makes the check outdated anyway.
- **Cost:** A machine that is off leaves the table if another takes its address.
