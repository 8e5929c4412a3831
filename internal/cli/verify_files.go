package cli

// What verify does with the records that stand for files.

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// disclosedFiles compares local files with the records of a disclosure, and extracts its documents.
type disclosedFiles struct {
	paths           []string
	outputDirectory string

	local []localFile
	// spool holds the contents of extracted in order, until the whole disclosure is verified.
	spool     *os.File
	extracted []extractedFile
	// results has an element for each record with a manifest.
	results map[ledger.Hash]*fileResult
}

type localFile struct {
	path      string
	size      int64
	digest    ledger.Hash
	isMatched bool
}

type extractedFile struct {
	id   ledger.Hash
	size int64
}

// fileResult is the part of disclosedOutput about a file.
type fileResult struct {
	File *document.Manifest `json:"file,omitempty"`
	// HasContent means that the disclosure holds the file, and MatchingFile is a value of --file that is that file.
	HasContent   bool   `json:"has_content,omitempty"`
	MatchingFile string `json:"matching_file,omitempty"`
	SavedAs      string `json:"saved_as,omitempty"`
}

func (f *disclosedFiles) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.paths, "file", nil, "also require that a document or salted hash in the disclosure is that of `FILE`; repeatable")
	command.Flags().StringVar(&f.outputDirectory, "output-directory", "", "save each document in the disclosure as `DIRECTORY`/ID")
	cobra.CheckErr(command.MarkFlagDirname("output-directory"))
}

func (f *disclosedFiles) hashLocalFiles() error {
	f.results = map[ledger.Hash]*fileResult{}
	for _, path := range f.paths {
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		size, digest, err := document.ComputeDigest(file)
		if _ = file.Close(); err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		f.local = append(f.local, localFile{path: path, size: size, digest: digest})
	}
	return nil
}

// addRecord takes the record's content.
func (f *disclosedFiles) addRecord(record *disclosure.Record) (err error) {
	result, content := &fileResult{File: record.GetManifest(), HasContent: record.Content != nil}, record.Content
	if record.Content = nil; result.File == nil {
		return nil
	}
	f.results[record.ID] = result
	for index, file := range f.local {
		if result.File.Matches(file.size, file.digest) {
			result.MatchingFile, f.local[index].isMatched = file.path, true
		}
	}
	if content == nil || f.outputDirectory == "" {
		return nil
	}
	if f.spool == nil {
		if f.spool, err = createUnnamedFile(); err != nil {
			return err
		}
	}
	f.extracted = append(f.extracted, extractedFile{record.ID, result.File.Size})
	_, err = io.Copy(f.spool, content)
	return err
}

// finishFiles follows the verification of the whole disclosure.
func (f *disclosedFiles) finishFiles() (err error) {
	for _, file := range f.local {
		if !file.isMatched {
			return fmt.Errorf("--file %s, with %d bytes, is none of the %d files that the disclosure describes", file.path, file.size, len(f.results))
		}
	}
	var offset int64
	for _, file := range f.extracted {
		f.results[file.id].SavedAs, err = writeInDirectory(f.outputDirectory, file.id.String(), func(output io.Writer) error {
			_, err := io.Copy(output, io.NewSectionReader(f.spool, offset, file.size))
			return err
		})
		if offset += file.size; err != nil {
			return err
		}
	}
	return nil
}

func (f *disclosedFiles) closeSpool() {
	if f.spool != nil {
		_ = f.spool.Close()
	}
}

// formatLines returns a line feed and a line for each fact about the file.
func (r fileResult) formatLines() (text string) {
	switch {
	case r.File == nil:
	case r.SavedAs != "":
		text = "\nThe content is proved, and saved as " + r.SavedAs
	case r.HasContent:
		text = "\nThe content is proved. --output-directory saves it."
	case r.MatchingFile == "":
		text = "\nThe disclosure has only the file's hash. --file checks a file against it."
	}
	if r.MatchingFile != "" {
		text += "\nIt is the file " + r.MatchingFile
	}
	return text
}
