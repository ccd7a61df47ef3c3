package cli

import (
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// progressBar shows the progress of a command on stderr. A nil *progressBar shows nothing.
type progressBar struct {
	container      *mpb.Progress
	bar            *mpb.Bar
	restoreWriters func()
}

// startProgress returns nil unless stderr is a terminal. Until the bar is removed, the lines that p
// prints to the terminal appear above it. Do not print concurrently with startProgress or removeBar.
func (p *printer) startProgress(label string) *progressBar {
	if p.isJSON || !isTerminal(p.stderr) {
		return nil
	}
	stdout, stderr := p.stdout, p.stderr
	container := mpb.New(mpb.WithOutput(stderr), mpb.WithWidth(40))
	p.stderr = container
	if isTerminal(stdout) {
		p.stdout = container
	}
	return &progressBar{
		container: container,
		bar: container.AddBar(0,
			mpb.PrependDecorators(decor.Name(label)),
			mpb.AppendDecorators(decor.CountersNoUnit("%d/%d  "), decor.Elapsed(decor.ET_STYLE_GO))),
		restoreWriters: func() { p.stdout, p.stderr = stdout, stderr },
	}
}

func (b *progressBar) setProgress(doneCount, totalCount int64) {
	if b != nil {
		b.bar.SetTotal(totalCount, false)
		b.bar.SetCurrent(doneCount)
	}
}

func (b *progressBar) removeBar() {
	if b != nil {
		b.bar.Abort(true)
		b.container.Wait()
		b.restoreWriters()
	}
}
