//! Sizes as people write them. Every unit is a power of 1,024, as in QEMU.

const UNITS: [&str; 6] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

pub fn parse(text: &str) -> Result<u64, String> {
    let parser = parse_size::Config::new().with_binary();
    parser.parse_size(text).map_err(|_| "write a size such as 4096, 512M, 20G or 1.5T".into())
}

pub fn show(bytes: u64) -> String {
    let power = (bytes.max(1).ilog(1024) as usize).min(UNITS.len() - 1);
    let figure = format!("{:.1}", bytes as f64 / 1024_f64.powi(power as i32));
    format!("{} {}", figure.trim_end_matches(".0"), UNITS[power])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary_and_read_back_as_they_are_shown() {
        assert_eq!(parse("20G"), Ok(20 << 30));
        assert_eq!(show(3 << 39), "1.5 TiB");
        for bytes in [0, 4096, 10 << 20, 3 << 39] {
            assert_eq!(parse(&show(bytes)), Ok(bytes));
        }
        assert!(parse("twenty").is_err() && parse("-1G").is_err() && parse("99999P").is_err());
    }
}
