CREATE TABLE notes (id int PRIMARY KEY, words text NOT NULL);
