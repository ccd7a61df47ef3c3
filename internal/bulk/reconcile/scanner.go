package reconcile

import (
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// idScanner finds the photo IDs in the words of ASCII letters and digits, whatever surrounds those.
type idScanner struct {
	// visit reports whether id may be that of a photo. Any 32 letters can look like an ID.
	visit func(id photoid.ID, isWholeWord bool) (isID bool, err error)
	// visitFragment is optional. It gets the first and the last fragmentSize bytes of a word, unless they are part of an ID.
	visitFragment func(text []byte) error
	// window has the last bytes of the current word, which has wordLength. Its last runLength bytes can occur in an ID.
	window                [photoid.TextSize]byte
	wordLength, runLength int
	// head has the first bytes of the current word, if hasHeadFragment is set.
	head            [fragmentSize]byte
	hasHeadFragment bool
}

func isLetter(character byte) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' }

func isWordCharacter(character byte) bool {
	return isLetter(character) || character >= '0' && character <= '9'
}

func (s *idScanner) Write(text []byte) (int, error) {
	for index, character := range text {
		if !isWordCharacter(character) {
			if err := s.finishWord(); err != nil {
				return index, err
			}
			continue
		}
		if _, err := s.visitWindow(false); err != nil {
			return index, err
		}
		copy(s.window[:], s.window[1:])
		s.window[photoid.TextSize-1] = character
		s.wordLength++
		if s.runLength++; !isLetter(character) && (character < '2' || character > '7') {
			s.runLength = 0
		}
		if s.wordLength == fragmentSize && s.runLength == fragmentSize {
			s.head, s.hasHeadFragment = [fragmentSize]byte(s.getTail()), true
		}
	}
	return len(text), nil
}

func (s *idScanner) getTail() []byte { return s.window[photoid.TextSize-fragmentSize:] }

func (s *idScanner) finishWord() error {
	endsWithID, err := s.visitWindow(s.wordLength == photoid.TextSize)
	if err == nil && s.visitFragment != nil && s.hasHeadFragment {
		err = s.visitFragment(s.head[:])
	}
	if err == nil && s.visitFragment != nil && !endsWithID && s.runLength >= fragmentSize {
		err = s.visitFragment(s.getTail())
	}
	s.wordLength, s.runLength, s.hasHeadFragment = 0, 0, false
	return err
}

func (s *idScanner) visitWindow(isWholeWord bool) (isID bool, err error) {
	if s.runLength >= photoid.TextSize {
		if id, parseErr := photoid.Parse(string(s.window[:])); parseErr == nil {
			isID, err = s.visit(id, isWholeWord)
		}
	}
	if isID && s.wordLength == photoid.TextSize {
		s.hasHeadFragment = false
	}
	return isID, err
}
