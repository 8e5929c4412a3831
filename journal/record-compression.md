# Compressing a port's list

**Problem.** A port sends 10,000 events, each to customs, the carrier and one of 1,000 shippers. At 8 entries a second, 420 s allow 3,360 entries.
[Every event is sent twice](record-format.md): in one stream for customs and the carrier, and in its shipper's stream of about 10 events. So the size of
a compressed event decides, and half of the streams are too short for a compressor to learn from.

**Method.** Three generators, 10,000 events each, assigned to shippers at random. Counts are entries for the shared stream plus those for the shippers, with the
format's overhead. "Plain" is `sealtest.GenerateEvent`: 726 bytes, with one UUID. "Dense" is the benchmark's event: 910 bytes, with two UUIDs and 56 random digits,
about 58 bytes of entropy. "Uneven" is a script's: 791 bytes with spaces, names, optional fields and lists of varying length. The library rows of the dense and
uneven events, and the context-mixing row, pack the shared stream in groups of 200; the last extrapolates from 3,000 events. Sizes do not depend on the machine.

| Compressor | Plain | Dense | Uneven |
| --- | --- | --- | --- |
| The previous format, with DEFLATE | 870 + 2,223 = 3,093 | | |
| The new format, DEFLATE | 801 + 2,198 = 2,999 | | |
| With a dictionary of DCSA and EPCIS names | 801 + 1,899 = 2,700 | 1,678 + 2,593 = 4,271 | 1,682 + 2,906 = 4,588 |
| The same at level 9 | 2,650 | | |
| Zstandard with that dictionary: default, better, best | 2,735; 2,708; 2,642 | 4,254; 4,163; 4,044 | |
| Context mixing | 531 + 1,233 = 1,764 | 1,050 + 1,906 = 2,956 | 1,111 + 2,256 = 3,367 |

**Wrong guesses.** The dictionary seemed enough, because I had measured only the plain events. The dense ones would have taken 534 s. I then expected Zstandard's
repeated offsets to save a quarter, and they saved 0 to 5%. A dense event costs DEFLATE 111 bytes. By my estimate, a third of that pays for its 17 matches, and digits take
over 4 bits because they share one Huffman code with hexadecimal letters and lengths. No Go library that I know has a stronger model.

**Not built: sending each event once.** Customs and the carrier could also open the shippers' packs, and get only the order in a short stream of references. That needs about
2,670 entries for the dense events with DEFLATE. But the carrier would see which containers share a third recipient, and a pack that ends early would show it that the
shipper got a record in between. Avoiding the second leak needs references for every recipient.

**Choice.** Our own coder, in 500 lines. It aligns each byte with the same field of the previous record, by the shapes of the text, so that differing values do not break
the alignment. Each byte inherits from its source whether that column has been constant, and whether it has held digits or hexadecimal digits. One decision says whether the byte
equals its source; after a miss, six contexts predict its bits. A dense event then takes 63 bytes in a long stream, 5 above its entropy, and 16 more for its salt.

The model is trained on a dictionary of 10 KB, of names and of examples with random values. Its DCSA examples have fields of the plain and the dense events, in another order,
so those two flatter the first record of a stream. The uneven events do not resemble them, and still gain 27%. GS1's five EPCIS examples, minified, take 1,943 bytes instead of about 2,430
with DEFLATE and its dictionary, and a page of this manual 5% less than with DEFLATE.

| Variation, by itself | Dense | Time for an event |
| --- | --- | --- |
| First sketch | 2,959 | 112 to 170 us |
| Learning rates of a quarter to four times the chosen one; other limits of the alignment | 2,943 to 2,975 | The same |
| Constant columns bypass the mixer (chosen), against the same code without that | 2,970 against 2,977 | 85 to 108 us against 105 to 119; plain events 42 against 81 to 96 |
| 2^17 counters (chosen), against 2^16 | 2,956 against 2,970 | The same |

Times are single runs on a shared AMD EPYC under other load.

**Costs.**

- Decompression takes as long as compression: 40 to 120 us for an event, and 0.55 us for each byte of text without structure. Rebuilding an inbox of a million events takes about a
  minute longer. Incompressible records are stored, so only their author pays.
- A receipt used to decompress its pack, which would now take up to 0.1 s. The archive stores each pack's leaves and salts instead, for 50 bytes a record.
- A hostile author could make every byte a cheap miss, which costs nine decisions. A pack may therefore take 66,564 decisions for each entry, about 4 ms.
- The model is a stored format, and can never change. It uses only integers, and a test pins it; amd64 and 386 agree. In return, nothing depends on a Go release any more.

**What stands in the way.** The dense list needs 370 s, and the uneven one 421 s, before collisions. A shipper's stream wastes half an entry on average, 500 entries in all,
and an entry has 771 of 1,024 bytes for data. The salts take 415 entries. Only sending each event once would gain much more.
