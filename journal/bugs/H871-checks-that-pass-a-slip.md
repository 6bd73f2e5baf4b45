# H871: three checks of an operator's input pass a slip

## Status

Fixed before they were released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `join` was repeated with other `--drives`, and said that the node had joined. It kept the old ones | A node that joins again keeps its config, and the options were dropped in silence | It refuses `--drives`, `--capacity` or `--zone` if the config says otherwise |
| `node check` passed the folder of another node | It read the labels only of block devices, since to open an empty folder fills it | It opens any folder that is not empty. A drive that is in use still passes, as the node's own does |
| `volume import - --size` took a pipe that lacked its last byte | The last sector was padded before the lengths were compared | With `--size`, a pipe must end with a whole sector |

## Tests

`join_takes_the_drives_and_a_check_finds_what_a_start_would`, and the test of pipes in `repositories/sector_sizes.rs`.
