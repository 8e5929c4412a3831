package cli

import (
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"meridian.example/meridian/internal/cli/batch"
)

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// runWithProgress calls run with a sender that draws a progress bar if standard error
// is a terminal. A failure to draw does not affect the submissions.
func (s *memberSession) runWithProgress(description string, totalCount int, run func(batch.Sender)) {
	output := s.command.ErrOrStderr()
	if !isTerminal(output) {
		output = io.Discard
	}
	bar := progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionSetWidth(24), progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
	run(batch.Sender{
		Client:     s.client,
		OnProgress: func(completedCount int) { _ = bar.Set(completedCount) },
		OnRetry: func(err error) {
			_ = bar.Clear()
			s.reportRetry(err)
			_ = bar.RenderBlank()
		},
	})
	_ = bar.Clear()
}
