//! A blocking connection, with or without TLS, that one thread reads while another writes, as timely requires.
//!
//! Invariant: the TLS state is never locked while waiting for the socket. Otherwise two peers that were both writing
//! into full buffers would deadlock, since neither could read.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, MutexGuard};

use rustls::Connection;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::tls::Secured;

const RECEIVED_BYTES: usize = 64 << 10;

/// A blocking connection. One of its clones may read while one other writes.
pub struct Duplex {
    /// The socket. Its buffer holds only bytes that have yet to be decrypted.
    socket: BufReader<TcpStream>,
    cipher: Option<Arc<Mutex<Connection>>>,
    enciphered: Vec<u8>,
}

impl Duplex {
    /// Detaches `stream` from the Tokio runtime. Whatever was written to it must have been flushed.
    pub fn blocking(stream: Secured<tokio::net::TcpStream>) -> io::Result<Self> {
        let (socket, cipher) = match stream {
            Either::Left(socket) => (socket, None),
            Either::Right(stream) => {
                let (socket, cipher) = take_apart(*stream);
                (socket, Some(Arc::new(Mutex::new(cipher))))
            }
        };
        let socket = socket.into_std()?;
        socket.set_nonblocking(false)?;
        Ok(Self::new(socket, cipher))
    }

    /// Returns another handle to the same connection.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self::new(self.socket().try_clone()?, self.cipher.clone()))
    }

    /// The underlying socket, for setting options and shutting down. Reading or writing it would bypass TLS.
    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }

    fn new(socket: TcpStream, cipher: Option<Arc<Mutex<Connection>>>) -> Self {
        let capacity = if cipher.is_some() { RECEIVED_BYTES } else { 0 };
        Self { socket: BufReader::with_capacity(capacity, socket), cipher, enciphered: Vec::new() }
    }
}

impl From<TcpStream> for Duplex {
    fn from(socket: TcpStream) -> Self {
        Self::new(socket, None)
    }
}

impl Read for Duplex {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Some(cipher) = &self.cipher else { return self.socket.get_mut().read(into) };
        loop {
            match lock(cipher).reader().read(into) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            let mut received = self.socket.fill_buf()?;
            // Timely marks the end of its own messages, and so notices a connection that was cut short.
            if received.is_empty() {
                return Ok(0);
            }
            let mut cipher = lock(cipher);
            let taken = cipher.read_tls(&mut received)?;
            self.socket.consume(taken);
            cipher.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for Duplex {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(cipher) = &self.cipher else { return self.socket.get_mut().write(bytes) };
        let mut cipher = lock(cipher);
        let taken = cipher.writer().write(bytes)?;
        self.enciphered.clear();
        while cipher.wants_write() {
            cipher.write_tls(&mut self.enciphered)?;
        }
        drop(cipher);
        self.socket.get_mut().write_all(&self.enciphered).map(|()| taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn take_apart(stream: TlsStream<tokio::net::TcpStream>) -> (tokio::net::TcpStream, Connection) {
    match stream {
        TlsStream::Client(stream) => {
            let (socket, cipher) = stream.into_inner();
            (socket, cipher.into())
        }
        TlsStream::Server(stream) => {
            let (socket, cipher) = stream.into_inner();
            (socket, cipher.into())
        }
    }
}

fn lock(cipher: &Mutex<Connection>) -> MutexGuard<'_, Connection> {
    cipher.lock().expect("nothing panics while holding this lock")
}
