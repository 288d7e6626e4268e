//! `board.log`: a magic string, each block after its length, a zero length, and the proof that the
//! last block is final. The blocks form a hash chain, so that one proof covers them all.
//!
//! The log of the answers' record has another magic string, and short blocks.

use std::{
    io::{self, BufReader, ErrorKind, Read, Seek, Write},
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use parmix_protocol::{
    Round,
    chain::{Block, ChainError, Extent, Finality, Header},
};

use crate::{Error, Flaw, error::at};

const MAX_FINALITY_BYTES: u64 = 16 << 20;

fn magic(extent: Extent) -> [u8; 16] {
    match extent {
        Extent::Whole => *b"parmix v3 board\n",
        Extent::Short { .. } => *b"parmix v3 short\n",
    }
}

/// Writes a log, and checks nothing.
pub struct LogWriter<W>(W);

impl<W: Write> LogWriter<W> {
    /// Begins a log of blocks of this extent.
    pub fn new(mut sink: W, extent: Extent) -> io::Result<Self> {
        sink.write_all(&magic(extent))?;
        Ok(Self(sink))
    }

    /// Goes on with a log of which `sink` holds the beginning.
    pub fn resume(sink: W) -> Self {
        Self(sink)
    }

    /// Adds a block.
    pub fn push(&mut self, block: &Block) -> io::Result<()> {
        (block.encoded_len() as u32, block).serialize(&mut self.0)
    }

    /// Ends the log with the proof that its last block is final.
    pub fn end(&mut self, finality: &Finality) -> io::Result<()> {
        (0u32, finality).serialize(&mut self.0)?;
        self.0.flush()
    }
}

impl<W: Write + Seek> LogWriter<W> {
    /// Flushes the log, and gives its length so far.
    pub fn position(&mut self) -> io::Result<u64> {
        self.0.flush()?;
        self.0.stream_position()
    }
}

impl LogWriter<Vec<u8>> {
    /// Takes what was written since the last call, for a log that is sent as it is made.
    pub fn drain(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.0)
    }
}

/// Reads a log that a quorum certified.
pub struct LogReader<R> {
    source: LogBytes<R>,
    extent: Extent,
    /// The digests of the blocks that are certified and not yet read.
    certified: std::vec::IntoIter<Digest>,
}

impl<R: Read + Seek> LogReader<R> {
    /// Checks the chain of headers and its finality before any entry is read. A flaw in an entry is then the
    /// fault of the quorum that certified it, and not of whoever held the copy.
    pub fn new(reader: R, path: PathBuf, round: &Round) -> Result<Self, Error> {
        let mut source = LogBytes { reader: BufReader::new(reader), path, height: 0 };
        let (committee, extent) = (round.committee(), source.start(round)?);
        let (mut digests, mut last) = (Vec::new(), None);
        while let Some(len) = source.next_len()? {
            let header: Header = source.read(Header::deserialize_reader)?;
            let parent = digests.last().copied().unwrap_or_else(|| committee.genesis());
            if (header.height, header.parent) != (source.height, parent) {
                return Err(source.uncertified(ChainError::BrokenChain(source.height)));
            }
            source.read(|reader| reader.seek_relative((len - Header::LEN) as i64))?;
            digests.push(header.digest());
            last = Some(header);
        }

        let mut rest = Vec::new();
        source.read(|reader| reader.take(MAX_FINALITY_BYTES + 1).read_to_end(&mut rest))?;
        let finality = borsh::from_slice::<Finality>(&rest).ok();
        let proven = finality.zip(last).filter(|_| rest.len() as u64 <= MAX_FINALITY_BYTES);
        let (finality, last) = proven.ok_or_else(|| source.uncertified(ChainError::Malformed))?;
        finality.verify(committee, &last).map_err(|why| source.uncertified(why))?;

        source.start(round)?;
        Ok(Self { source, extent, certified: digests.into_iter() })
    }

    /// How much of each submission its blocks hold.
    pub fn extent(&self) -> Extent {
        self.extent
    }

    fn read_block(&mut self, digest: Digest) -> Result<Block, Error> {
        let mut bytes = vec![0; self.source.next_len()?.unwrap_or(0)];
        self.source.read(|reader| reader.read_exact(&mut bytes))?;
        match Block::with_extent(&bytes.into(), self.extent) {
            Ok(block) if block.digest() == digest => Ok(block),
            Ok(_) => Err(self.source.uncertified(ChainError::BrokenChain(self.source.height))),
            Err(why) => Err(self.source.uncertified(why)),
        }
    }
}

impl<R: Read + Seek> Iterator for LogReader<R> {
    type Item = Result<Block, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.certified.next().map(|digest| self.read_block(digest))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.certified.size_hint()
    }
}

/// The bytes of a log, and the place to name in an error.
struct LogBytes<R> {
    reader: BufReader<R>,
    path: PathBuf,
    height: u64,
}

impl<R: Read + Seek> LogBytes<R> {
    fn start(&mut self, round: &Round) -> Result<Extent, Error> {
        self.height = 0;
        self.read(Seek::rewind)?;
        let found = self.read(<[u8; 16]>::deserialize_reader)?;
        let extent =
            [Extent::Whole, round.answers_extent()].into_iter().find(|&it| magic(it) == found);
        extent.ok_or_else(|| self.uncertified(ChainError::Malformed))
    }

    /// The length of the next block, or `None` at the end of the blocks.
    fn next_len(&mut self) -> Result<Option<usize>, Error> {
        match self.read(u32::deserialize_reader)? as usize {
            0 => Ok(None),
            len @ Header::LEN..=Block::MAX_LEN => {
                self.height += 1;
                Ok(Some(len))
            }
            _ => Err(self.uncertified(ChainError::Malformed)),
        }
    }

    fn read<T>(
        &mut self,
        how: impl FnOnce(&mut BufReader<R>) -> io::Result<T>,
    ) -> Result<T, Error> {
        how(&mut self.reader).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                self.uncertified(ChainError::Malformed)
            }
            _ => at(&self.path)(error),
        })
    }

    fn uncertified(&self, why: ChainError) -> Error {
        Flaw::Uncertified { height: self.height, why }.into()
    }
}
